# A failed export can leave files of two snapshots

- **Found by:** The independent follow-up of cluster leads.
- **Symptom:** One node's program failed after its input had ended. The statement failed, but the other
  node had published its file.
- **Cause:** Each node's last step is a rename or a program's own action.
- **Fix:** Open. A program cannot be asked to prepare, nor its action undone, so no protocol makes that
  step atomic. The statement reports the failure; exporting to a new directory avoids the mixture.
- **Test:** The expected failure `test_known_x21_export_mixes_versions` in
  `tests/test_export_faults.py`.
