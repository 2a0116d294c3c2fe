/**
 * What a node is told when it starts: the cluster's fixed settings, and its own name, folder,
 * address and certificates. All of it is immutable.
 */
@NullMarked
package io.evenkeel.config;

import org.jspecify.annotations.NullMarked;
