/**
 * What a repository holds, and how it is read and written. See docs/snapshots.md.
 *
 * <p>A snapshot has a <em>start</em> file and, once it is over, an <em>end</em> file that names its
 * <em>manifest</em>. That lists each index's <em>pieces</em>, one for each range of the id hash. A
 * piece is a stack of <em>layers</em>, each with the listings that differ from those below it, and
 * snapshots share the lower ones. A layer is a row of compressed <em>blocks</em> in order of hash.
 *
 * <p>Snapshots and the log lie on <em>branches</em>, each an unbroken history of one cluster.
 *
 * <p>No file is ever changed, and no name is used twice. So a node that was given up for dead can
 * only leave garbage. Everything here blocks.
 */
@NullMarked
package io.evenkeel.snapshot;

import org.jspecify.annotations.NullMarked;
