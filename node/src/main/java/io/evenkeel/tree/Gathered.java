package io.evenkeel.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The merged answers to a question.
 *
 * @param answer null if no server answered
 * @param missing the ids of the servers that did not, those that are gone aside
 */
public record Gathered<A>(@Nullable A answer, List<Integer> missing) {}
