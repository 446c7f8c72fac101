# After a fence, a copy that replaced a refused `link` published a truncated file

Script and test: `clients/refused-link-publishes-lost-output`. A tester (a model) reported the lead.

**Cause.** Only a refused rename made [the next open of its source](clients-shutil-move-publishes-lost-output.md) fail, although programs answer a failed `link` with a copy too.

**Fix.** `report_guarded_link` makes the same record. A repeated `link` ends it. **Cost.** A second error for one loss.
