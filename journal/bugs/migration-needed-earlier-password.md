# A migration needed its earlier password

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** After the password of `--source-user` had changed, `levee migrate` with the new one was refused by the target.

**Cause.** The change ends the command's access to the source before it can copy the new hash, so the target knows only the earlier password.

**Fix.** The command keeps the target's last token in `--work-dir`, and uses it if the target refuses the password. Copying the new hash invalidates the token.

**Cost.** A file with mode 0600 holds a token of the root role until that expires. Afterwards the earlier password is needed, because the target must not accept one that it cannot verify. Storing the password would lift that limit, and disclose it.

**Tests.** `TestCutoverNeedsOnlyTheNewPassword` and `TestTargetRefusesANewPasswordWithoutAValidToken` in `follow`.
