# Mirror retried a malformed compressed response without end

- **Found by** a review of the client.
- **Symptom.** The call repeated until its context ended, instead of returning `ErrInvalidResponse`.
- **Cause.** gRPC turns the error of a decompressor into `Internal`, which is retryable.
- **Fix.** The decompressor marks its errors, and the session converts them.
- **Cost.** None.
- **Test.** `TestMalformedCompressedResponseEndsMirror`.
