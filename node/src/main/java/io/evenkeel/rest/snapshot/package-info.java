/**
 * OpenSearch's {@code _snapshot} endpoints, which start and show the jobs of {@link
 * io.evenkeel.backup}. Everything here blocks, and is thread-safe.
 */
@NullMarked
package io.evenkeel.rest.snapshot;

import org.jspecify.annotations.NullMarked;
