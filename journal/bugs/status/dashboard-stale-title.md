# The title of a hidden dashboard stays healthy

- **Found by:** an independent tester.
- **How it showed:** a hidden tab and the sign-in page had the title "fedpool: healthy" during a rack failure.
- **Cause:** neither polls, and neither reset the title.
- **Fix:** both have the title "fedpool".
- **Tests:** `test_title_is_neutral_without_updates`.
