# One prefix's unread pages refused everybody's reads

- **Script:** `access__unread_pages_of_one_prefix_refuse_other_reads`
- **Found by:** the tester of the API's fixes (a model). 0.2.0 had it only for pages over 128 KiB.
- **How it showed:** 300 connections that read nothing gave another project 429 for a page of 100 kB.
- **Cause:** The new budget for unsent output had no share for a prefix, and neither had that for large pages.
- **Fix:** A prefix may leave three quarters of a budget unread. Past that, its connection is closed.
- **Test:** The script, which `bin/test` runs.
- **Cost:** None measured.
