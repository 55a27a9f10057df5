# An unquoted numeric name changed the default data directory at the upgrade

- **Found by** the tester of the operator's tools.
- **Symptom.** A sole voter with `name: 01` in its configuration file and no `data-dir` used `1.levee` under 0.2.0. After the upgrade, it founded an empty cluster in `01.levee`. The old directory stayed.
- **Cause.** The [fix for misread files](config-file-misread.md) keeps the spelling of text. The witness and the default directory both follow the name.
- **Fix.** The new reading is the right one, so the changelog has an upgrade step. Looking for the old spelling would be code that only keeps old files running.
