# A large TLS 1.2 write closed its connection beside other clients

- **Found by:** the developers of [earlier fixes](tls12-write-closes-beside-disjoint-writer.md), by reading the code.
- **How it showed:** a write of 32 MiB at 50 Mbit/s failed beside repeated attachments, writers of nearby blocks, or a reader on a
  second gateway. 0.4.0 sent no probes, and so had no such limit.
- **Cause:** each probe sends one byte of the next reply's ciphertext. Without padding, TLS 1.2 had 88 such bytes. Four earlier
  fixes each removed one reason to probe, and left the limit.
- **Fix:** the gateway also sends empty records. OpenSSL cannot, so it encrypts one byte, and the gateway replaces that record
  with an empty one of the same sequence number. The gateway first reproduces OpenSSL's record, so that a wrong key or number
  closes the connection and reuses no nonce. The rules for when a write needs a proof are unchanged.
- **Rejected:** exact conflicts per request. Takeovers and new readers need their proofs.
- **Limits:** OpenSSL accepts 32 empty records in a row, which gives 1,300 proofs per reply. A write of 32 MiB has 512 pieces of
  64 KiB. Debian's OpenSSL lacks the DHE-PSK suite, so `TlsEmptyRecord` tests AES-GCM with the plain PSK suite.
- **Cost:** none before the twelfth proof of one reply.
- **Tests:** `TlsStreamTest.EachOfThousandsOfTls12ProbesSendsAByte`, `tests/reproductions/tls12_write_exhausts_probes.py`.
