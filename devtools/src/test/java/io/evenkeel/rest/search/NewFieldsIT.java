package io.evenkeel.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches that run while writes bring new fields. */
class NewFieldsIT {
  private static final int ROUNDS = 80;

  private TestCluster cluster;

  @BeforeEach
  void load() {
    cluster = TestCluster.shared();
    var bulk = new StringBuilder();
    for (int id = 0; id < 1000; id++) {
      bulk.append("{'index': {'_id': '%d'}}\n{}\n".formatted(id));
    }
    bulk(bulk.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "?scroll=1m"})
  void noHitHasTheNewFieldThatItsQueryExcludes(String parameters) {
    Set<Integer> wrong = ConcurrentHashMap.newKeySet();

    searchDuringRounds(
        round -> {
          String query = "{'bool': {'must_not': {'term': {'hold%d': true}}}}".formatted(round);
          if (search(parameters, query).contains("\"hold" + round + "\"")) {
            wrong.add(round);
          }
        });

    assertThat(wrong).isEmpty();
  }

  /** Each round maps two fields, and its listing has the second. */
  private void searchDuringRounds(IntConsumer search) {
    var round = new AtomicInteger(1);
    Runnable searching =
        () -> {
          for (int now = round.get(); now <= ROUNDS; now = round.get()) {
            search.accept(now);
          }
        };
    List<CompletableFuture<Void>> searchers =
        Stream.generate(() -> CompletableFuture.runAsync(searching, Thread::startVirtualThread))
            .limit(3)
            .toList();
    try {
      for (int now = 1; now <= ROUNDS; now = round.incrementAndGet()) {
        search.accept(now); // Meanwhile the others take up this round's query.
        bulk(
            "{'index': {'_id': '0'}}\n{'other%d': 1}\n{'index': {'_id': '%<d'}}\n{'hold%<d': true}\n"
                .formatted(now));
      }
    } finally {
      round.set(ROUNDS + 1);
      searchers.forEach(CompletableFuture::join);
    }
  }

  private String search(String parameters, String query) {
    String body = "{'size': 1000, 'query': %s}".formatted(query).replace('\'', '"');
    return cluster.send("POST", "/jobs/_search" + parameters, body).orThrow().text();
  }

  private void bulk(String lines) {
    cluster.client().send(Request.ndjson("/jobs/_bulk", lines.replace('\'', '"'))).orThrow();
  }
}
