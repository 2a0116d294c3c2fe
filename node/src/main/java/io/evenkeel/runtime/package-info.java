/**
 * What a node's logic is handed in place of threads, clocks and sockets, so that the same classes
 * run in production and in the seeded simulator.
 *
 * <p>A <em>loop</em> runs tasks one at a time, and state confined to a loop needs no lock. A
 * <em>message</em> travels one way and may be lost, repeated or overtaken. A <em>call</em> pairs a
 * request with its reply. The <em>failure detector</em> judges peers, and a <em>hedge</em> makes an
 * overdue request again elsewhere. <em>Headroom</em> is the part of its full pace at which work
 * that can wait should run. Every type here may be used from any thread unless it says otherwise.
 */
@NullMarked
package io.evenkeel.runtime;

import org.jspecify.annotations.NullMarked;
