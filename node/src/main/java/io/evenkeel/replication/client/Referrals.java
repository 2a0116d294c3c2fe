package io.evenkeel.replication.client;

import io.evenkeel.map.Probe;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Network;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.wire.Since;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Extends a {@link Quarantine} to roots and relays, which may not have seen this router's commits.
 * A search waits here until its receiver has taken on the doubts and their commits. That costs one
 * round trip for each break and receiver. Thread-safe.
 */
final class Referrals {
  private static final int LEVEL = 17;

  /** Has a router quarantine some servers. A root has its relays do so too. */
  @Since(LEVEL)
  record Refer(List<Reminders.Commits> doubted, boolean toRoot) implements NodeRequest<Boolean> {}

  private final Loop loop;
  private final Network network;
  private final Calls calls;
  private final Reminders reminders;

  /** Roots hear only of this router's own doubts, so that none goes round in a circle. */
  private final Audience roots = new Audience();

  private final Audience relays = new Audience();

  private static final class Audience {
    /** By server, the number of the last doubt about it, until that is cleared. */
    final Map<Address, Long> doubts = new LinkedHashMap<>();

    /** By router, the number of the last doubt that it has been told of. */
    final Map<Address, Long> told = new HashMap<>();

    long last;

    List<Address> newTo(Address router) {
      long known = told.getOrDefault(router, 0L);
      return known == last || doubts.isEmpty()
          ? List.of()
          : doubts.entrySet().stream()
              .filter(each -> each.getValue() > known)
              .map(Map.Entry::getKey)
              .toList();
    }
  }

  Referrals(Loop loop, Network network, Calls calls, Reminders reminders) {
    this.loop = loop;
    this.network = network;
    this.calls = calls;
    this.reminders = reminders;
  }

  /** Notes a doubt of this router's own, or else one that it has taken on as a root. */
  synchronized void doubt(Address server, boolean own) {
    relays.doubts.put(server, ++relays.last);
    if (own) {
      roots.doubts.put(server, ++roots.last);
    }
  }

  synchronized void clear(Address server) {
    relays.doubts.remove(server);
    roots.doubts.remove(server);
  }

  /** That router may have restarted. */
  synchronized void forget(Address router) {
    relays.told.remove(router);
    roots.told.remove(router);
  }

  /** Says whether it has taken the message. If the referral is lost, so is the message. */
  synchronized boolean holds(Address router, Message.ToRelay search, Message message) {
    Audience audience = search.isPassedOn() ? roots : relays;
    List<Address> servers = audience.newTo(router);
    if (servers.isEmpty() || router.equals(calls.self())) {
      return false;
    }
    long last = audience.last;
    loop.execute(
        () -> {
          var refer = new Refer(reminders.commitsOf(servers), search.isPassedOn());
          var _ =
              calls
                  .call(router, refer, Probe.Remind.TIMEOUT)
                  .thenRunAsync(
                      () -> {
                        told(audience, router, last);
                        network.send(router, message);
                      },
                      loop);
        });
    return true;
  }

  private synchronized void told(Audience audience, Address router, long last) {
    audience.told.merge(router, last, Math::max);
  }
}
