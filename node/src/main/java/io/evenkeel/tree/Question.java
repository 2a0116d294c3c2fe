package io.evenkeel.tree;

import io.evenkeel.runtime.NodeRequest;

/**
 * A record put to every server. One that carries a value spreads that value.
 *
 * @param <A> the answer, a record
 */
public interface Question<A> extends NodeRequest<A> {}
