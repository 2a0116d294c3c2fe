package io.evenkeel.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.StubServer;
import io.evenkeel.testing.StubServer.Reply;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Corpus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CorpusLoaderTest {
  private static final Pattern ID = Pattern.compile("\"_id\":\"([^\"]+)\"");
  private static final Corpus CORPUS = new Corpus(1, 40_500, 10);
  private static final Part HALF = new Part(0, 2);

  private final List<List<Long>> bulks = Collections.synchronizedList(new ArrayList<>());

  @Test
  void thePartsBulksGrowWithWhatIsStoredAndHaveEachListingOnce() throws IOException {
    try (var router = new StubServer(this::store);
        var target = targetOf(router)) {
      new CorpusLoader(target, CORPUS, HALF, 1, 2_500).load(_ -> {});
      assertThat(bulks).extracting(List::size).startsWith(1_000, 1_000).contains(1_250, 2_500);
      new CorpusLoader(target, CORPUS, new Part(1, 2), 3, 700).load(_ -> {});
    }

    assertThat(bulks).allMatch(bulk -> bulk.size() <= 2_500);
    assertThat(bulks.stream().flatMap(List::stream).sorted())
        .isEqualTo(LongStream.range(0, CORPUS.size()).boxed().toList());
  }

  @Test
  void aStalledRouterHoldsOnlyItsOwnConnection() throws IOException {
    var restStored = new CompletableFuture<Void>();
    var held = new AtomicInteger();
    try (var well = new StubServer(this::store);
        var stalled =
            new StubServer(
                (path, body) -> {
                  if (path.endsWith("_bulk")) {
                    held.incrementAndGet();
                    restStored.join();
                  }
                  return store(path, body);
                });
        var target = targetOf(well, stalled)) {
      new CorpusLoader(target, CORPUS, new Part(0, 3), 2, 1_000)
          .load(
              done -> {
                if (done >= 13_000) {
                  restStored.complete(null);
                }
              });
    }

    assertThat(bulks).hasSize(14);
    assertThat(held).hasValueLessThanOrEqualTo(1);
  }

  @Test
  void aConnectionLeavesARouterThatGivesNoReply() throws IOException {
    var dropped = new AtomicInteger();
    try (var well = new StubServer(this::store);
        var broken =
            new StubServer(
                (path, body) -> {
                  if (path.endsWith("_bulk")) {
                    throw new IllegalStateException("bulk " + dropped.incrementAndGet());
                  }
                  return store(path, body);
                });
        var target = targetOf(well, broken)) {
      new CorpusLoader(target, CORPUS, new Part(0, 3), 2, 1_000).load(_ -> {});
    }

    assertThat(bulks).hasSize(14);
    assertThat(dropped).hasValueLessThanOrEqualTo(1);
  }

  private static Target targetOf(StubServer... routers) {
    return new Target(Endpoint.of(List.of(routers).stream().map(StubServer::url).toList()), "jobs");
  }

  private Reply store(String path, String body) {
    if (!path.endsWith("_bulk")) {
      return Reply.json(200, "{}");
    }
    List<Long> numbers = ID.matcher(body).results().map(id -> Advert.number(id.group(1))).toList();
    bulks.add(numbers);
    return Reply.json(
        200,
        "{\"items\":%s}"
            .formatted(Collections.nCopies(numbers.size(), "{\"index\":{\"status\":201}}")));
  }
}
