# Settings of a configuration file were silently misread

- **Found by** the operations tester.
- **Symptom.** A second YAML document was ignored, with its allowed certificate names. `watch-stall-timeout: 30` meant 30 ns. `name: 01` and `data-dir: no` became `1` and `false`.
- **Cause.** The YAML library read one document and converted it to JSON values. etcd's unit for a bare number was applied to Levee's own keys.
- **Fix.** The file is read as YAML nodes. A second document with settings is refused, text settings keep their spelling, and Levee's own durations need a unit, as their flags do.
- **Cost.** A file with such a bare number no longer starts.
- **Test.** `TestInvalidFilesNameTheirCause`, `TestFileValuesMeanWhatTheyDoInFlags`.
