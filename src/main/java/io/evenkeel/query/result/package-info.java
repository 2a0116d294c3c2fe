/**
 * What servers send back for a plan, and how it is merged.
 *
 * <p>A <em>partial</em> answers for some of the listings. Merging is associative and commutative,
 * so relays and routers may merge in any grouping. Nothing here is changed once built, arrays
 * included, so every type can be shared between threads.
 */
@NullMarked
package io.evenkeel.query.result;

import org.jspecify.annotations.NullMarked;
