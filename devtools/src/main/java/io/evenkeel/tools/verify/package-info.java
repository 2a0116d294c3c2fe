/**
 * The {@code verify} command: puts a cluster under load and faults, records what each client sent
 * and got, and checks the record against the promises. It reaches the cluster over HTTP only.
 *
 * <p>{@code clients} makes the history, {@code faults} harms a local cluster meanwhile, and {@code
 * history} judges it. The classes here are confined to the command's thread.
 */
@NullMarked
package io.evenkeel.tools.verify;

import org.jspecify.annotations.NullMarked;
