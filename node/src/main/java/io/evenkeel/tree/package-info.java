/**
 * Asks every server a question and merges the answers, with no node talking to more than a few.
 *
 * <p>A <em>subtree</em> is a range of server ids. Its <em>head</em>, the first in the {@link
 * io.evenkeel.tree.Succession}, answers for itself, cuts the rest of the range into parts and asks
 * each part's head in turn. Ranges never overlap, so no server is counted twice even when nodes
 * hold different maps. A server that its parent cannot reach is asked through another. Everything
 * here is thread-safe.
 */
@NullMarked
package io.evenkeel.tree;

import org.jspecify.annotations.NullMarked;
