/**
 * Gets every share answered exactly once, for many searches at a time.
 *
 * <p>A <em>job</em> is a plan on its way. A <em>frame</em> is a batch of jobs with a deadline and
 * the map version that they are answered as of. A <em>relay</em> is a router that answers for a
 * <em>range</em> of owners, and a <em>root</em> one that asks the relays for several routers.
 * Either is a <em>duty</em>, which a <em>spare</em> can take over. A <em>cover</em> is another
 * member answering a share. A <em>forecast</em> says which owners are covered in each frame, and
 * the <em>rota</em> which are for lasting reasons. A <em>hedge</em> is a second attempt at a
 * request that is overdue. {@link io.evenkeel.runtime.HedgePolicy} says when, and {@link
 * io.evenkeel.fanout.FanOutTiming} has the other times.
 *
 * <p>Public classes are thread-safe unless they say otherwise. The rest are confined to one loop.
 */
@NullMarked
package io.evenkeel.fanout;

import org.jspecify.annotations.NullMarked;
