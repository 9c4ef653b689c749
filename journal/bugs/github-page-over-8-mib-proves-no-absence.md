# A GitHub page over 8 MiB proves no absence (open)

- **Found by** the tester of the connectors' fixes (a model), as a lead.
- **How it shows.** 50 pull requests with descriptions of 65,536 three-byte characters are abridged, so the lookup never ends and the doubt becomes `outcome_unknown`. With two-byte characters the page fits.
- **Cause.** An abridged body may have lost the key, and the page size is fixed.
- **Not done.** A smaller page is unsafe during an upgrade: a committed cursor has only the page number, so a leader of 0.2.0 would skip entries. A cursor with a part of a page would be safe, but doubles every lookup's requests unless the connector learns of the abridging.
- **Test.** `VendorConnectorsTest.githubReadsPastAPageOfLargePullRequests` is expected to fail.
