package io.evenkeel.placement.bank;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A load that offers each server 500 listings a second, on 288 servers and on 2,000. */
class WideBankTest {
  private static final Claim LISTING = Claim.gaining(new long[] {1, 2, 3});

  /** After two seconds. */
  private record Outcome(double mean, int busiestNodesMessages) {}

  @Test
  void capsKeepUpAndNoNodeHasMoreToDo() {
    Outcome narrow = load(288);
    Outcome wide = load(2_000);

    assertThat(wide.mean)
        .as("from a first cap of 41")
        .isGreaterThan(0.8 * narrow.mean)
        .isGreaterThan(500);
    assertThat(wide.busiestNodesMessages).isLessThanOrEqualTo(narrow.busiestNodesMessages);
  }

  private static Outcome load(int size) {
    var servers = new Servers(1, new int[size][4]);
    servers.world.runFor(Duration.ofSeconds(2));
    var messages = new HashMap<Address, Integer>();
    servers.world.filter(
        (from, to, _) -> {
          List.of(from, to).forEach(node -> messages.merge(node, 1, Integer::sum));
          return false;
        });

    for (int step = 0; step < 100; step++) {
      for (int id = 0; id < size; id++) {
        Ledger ledger = servers.ledgers.get(id);
        for (int left = 10; left > 0 && ledger.claim(LISTING).isEmpty(); left--) {
          servers.count(id, LISTING);
          ledger.landed(LISTING, 0, 0);
        }
      }
      servers.world.runFor(Duration.ofMillis(20));
    }
    return new Outcome(
        Arrays.stream(servers.counts).mapToInt(own -> own[1]).average().orElseThrow(),
        Collections.max(messages.values()));
  }
}
