/**
 * The effect protocol as pure functions. docs/internals/effect-protocol.md gives the overview.
 * {@link StepRules} chooses a leader's next step, {@link ReplyRules} decides what a reply proves,
 * and {@link EvidenceRules} applies it.
 *
 * <p>Three replies accept an obligation, and differ in what else they prove:
 *
 * <ul>
 *   <li>{@code pending} shows that the provider has the work, so it restarts the {@link
 *       EvidenceRetention}. Without a lookup, the obligation stays in doubt and no operator can
 *       deny it.
 *   <li>{@code unconfirmed} is a 2xx that proves nothing. It accepts the obligation only if the
 *       contract has a lookup or an abort, and does not restart the retention. Otherwise the
 *       account pauses.
 *   <li>{@code inconclusive} means that a resend would get the same reply. Without a lookup, an
 *       abort asks for the outcome.
 * </ul>
 *
 * <p>An obligation that may have an effect is pinned to the settings of its first call ({@link
 * ProviderSettings}). It is also pinned to a 63-bit hash of the secrets that can select an account,
 * or to the account id of a resolver's token. A secret that cannot select an account, such as a
 * signing secret, is not pinned.
 */
package dev.surety.core.effect;
