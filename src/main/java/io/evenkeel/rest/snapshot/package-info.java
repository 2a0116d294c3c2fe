/**
 * OpenSearch's {@code _snapshot} endpoints, and the routers' work behind them.
 *
 * <p>Taking a snapshot or restoring one is a <em>job</em>. The map's registry lists the
 * repositories and the jobs, each job with the router that runs it. If that stops answering,
 * another takes over.
 *
 * <p>Everything here blocks, and is thread-safe.
 */
@NullMarked
package io.evenkeel.rest.snapshot;

import org.jspecify.annotations.NullMarked;
