/**
 * Gets every share answered exactly once, for many searches at a time.
 *
 * <p>A <em>frame</em> is a batch of plans with the map version that they are answered as of. A
 * <em>source</em> is what must be answered once: one owner's shares, or in a large cluster a range
 * of owners that a <em>relay</em> answers for. A <em>cover</em> is another member answering a share
 * from standby. A <em>hedge</em> is a second attempt at a source that is merely late. A
 * <em>silent</em> server is one that does not even answer a probe, and a <em>laggard</em> one that
 * cannot keep up.
 *
 * <p>{@link io.evenkeel.fanout.ShareServer} is thread-safe. Everything else is confined to one
 * loop.
 */
@NullMarked
package io.evenkeel.fanout;

import org.jspecify.annotations.NullMarked;
