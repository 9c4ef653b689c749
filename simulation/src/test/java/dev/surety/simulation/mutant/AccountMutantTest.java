package dev.surety.simulation.mutant;

import static dev.surety.simulation.mutant.Detector.WRONG_RESULT;

import java.util.List;

class AccountMutantTest extends MutantTest {
  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "VERIFYING_LOOKUP_OMITS_THE_ACCOUNT",
            "core.effect.ProviderSettings",
            "source.getAccountTable()",
            "pinned.getAccountTable()",
            Detector.runTest("core.AccountChangeTest#replacedSettingsHaveTheSourcesAccounts")),
        new Mutant(
            "PIN_FOLLOWS_A_CHANGED_ACCOUNT",
            "core.state.FormerAccounts",
            "Accounts.listChangedNames(old, next)",
            "Accounts.listChangedNames(next, next)",
            Detector.simulate(WRONG_RESULT)),
        new Mutant(
            "PIN_FOLLOWS_A_LARGE_CHANGE",
            "core.state.FormerAccounts",
            "SortedTables.listChanges(Accounts.getTable(next), Accounts.getTable(old))",
            "SortedTables.listChanges(Accounts.getTable(next), Accounts.getTable(next))",
            Detector.runTest(
                "core.state.StoredAccountsTest#pinnedVersionsKeepTheirAccountsAcrossSmallAndLargeChanges")),
        new Mutant(
            "REMOVED_CHUNK_STAYS_STORED",
            "core.state.StoredAccounts",
            "store.delete(createChunkKey(provider, old));",
            "",
            Detector.runTest(
                "core.state.StoredAccountsTest#followerAndRestartedReplicaHaveTheLeadersAccountsAcrossAnUpgrade")),
        new Mutant(
            "REMOVED_ACCOUNT_STAYS_STORED",
            "core.state.StoredAccounts",
            "store.delete(createAccountKey(keys, account));",
            "",
            Detector.runTest(
                "core.state.StoredAccountsTest#followerAndRestartedReplicaHaveTheLeadersAccountsAcrossAnUpgrade")));
  }
}
