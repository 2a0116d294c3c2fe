/**
 * The proof of the promise. For every word, each server keeps its count under a <b>cap</b> and over
 * what it has <b>paid</b> into the <b>bank</b>. The rest of its count is its <b>credit</b>, which
 * deletes may spend. The root keeps this true, where the <b>floor</b> is 32 or the 5,000th largest
 * bank over the number of servers:
 *
 * <pre>
 * every count, and every cap that a server may hold &lt;= 1.29 * max(bank / servers, floor)
 * </pre>
 *
 * <p>It raises a cap once the bank covers it. It lowers one by announcement, and pays out the freed
 * credit once every server has acknowledged that. An old report stays true, so nobody waits for a
 * fresh one, and nobody pauses.
 *
 * <p>A server's {@link Ledger} has its bounds and the claims on them. Its {@link Teller} sends
 * <b>statements</b> up a tree of {@link InnerNode}s to the {@link Bank}, which sends
 * <b>bulletins</b> down. Both carry only the words that have changed, as absolute or cumulative
 * values, so any may be lost, repeated or overtaken. A tree lasts for one <b>term</b>. Any change
 * of a server starts another, in which all accounts are drawn up again from the ledgers. Nothing is
 * handed over.
 *
 * <p>Everything here takes its loop and its {@link Post}, so the simulators run it unchanged.
 */
@NullMarked
package io.evenkeel.placement.bank;

import org.jspecify.annotations.NullMarked;
