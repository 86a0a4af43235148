# Settings saved as `config.toml.txt` were passed over

**How it showed.** The node ran without `private = true`, and nothing named the file. Found by an independent test of files as they are really saved.

**Cause.** A missing `config.toml` meant that there were no settings.

**Fix.** If it is missing and a file of nearly that name lies beside it, or it is a link to nowhere, the node does not start. If both are there, it warns.

**Cost.** Such a node stays down after the upgrade until the file is renamed.

**Test.** `TestSettingsThatAnEditorHasMisnamedStopTheNode`.
