# Text output had C1 control characters

- **Found by:** an independent tester, a model.
- **Symptom:** `tfb events` printed U+009B of a description, which starts a terminal's escape sequence.
- **Cause:** `escape_text` replaced only the ASCII controls.
- **Fix:** It also replaces the C1 controls, in UTF-8 and as single bytes.
- **Cost:** None.
- **Test:** `C1ControlsAreReplaced`.
