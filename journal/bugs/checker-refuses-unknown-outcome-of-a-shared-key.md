# The simulation refused a correct `outcome_unknown` under a shared key

- **Found by:** `bin/simulate seeds 0 100000` on `e98a8758`, in seeds 17757, 64002 and 98142.
- **How it showed:** After a restore, a follow-up was pending, then applied, and ended as `outcome_unknown`.
- **Cause:** The checker was wrong. It forbids `outcome_unknown` for work that stays pending for long, to catch a product that gives up on it. Here the product had waited for the effect, and the contract could not prove whose it was.
- **Fix:** A shared key now explains exactly that: an `outcome_unknown` whose last evidence is `applied`, for the follow-up of a restored event's obligation that settled after the restore. If the contract can prove absence, it also needs that nothing was sent since the restore.
  Before, a shared key excused any `outcome_unknown` under any contract. The three seeds pass on `e98a8758` with this checker.
- **Test:** `SimulationTest.justifiesOutcomeUnknownForASharedKey`.
- **Cost:** None. The product is unchanged.
