# C1 control characters reached the operator's terminal

- **Found by:** a model-run tester.
- **Symptom:** A label or a request path with U+009B appeared unescaped in `volume show` and in the audit logs.
- **Cause:** The checks tested single bytes, and `Utf8SafeCEscape` passes every byte above 0x7f.
- **Fix:** One function decodes UTF-8, and escapes C0 and C1 controls, U+2028, U+2029 and invalid bytes. Logs, quoted
  text, stored labels and the key program's errors use it, and a new label must pass it unchanged. JSON escapes
  everything outside ASCII.
- **Test:** `Log.EscapesC1ControlCharactersLineSeparatorsAndInvalidUtf8`,
  `test_label_with_a_c1_control_character_is_refused`.
