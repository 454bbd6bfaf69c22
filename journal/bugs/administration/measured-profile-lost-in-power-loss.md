# A power loss soon after the first start lost the measured disk figures

**Found by** an independent tester. The server then refused to start, because it does not measure a disk with tenant data.

**Cause.** `replace_file` synced the contents, but not the directory after the rename.

**Fix.** It syncs the directory. **Cost:** one sync per saved file.

**Test.** `ReplaceFile.SyncsTheDirectoryAfterTheRename`.
