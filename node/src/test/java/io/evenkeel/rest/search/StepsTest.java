package io.evenkeel.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.schema.Schema;
import io.evenkeel.search.SearchResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StepsTest {
  private static final byte[] RESCORED =
      "{\"rescore\":{\"query\":{\"rescore_query\":{\"match_all\":{}}}}}".getBytes(UTF_8);

  private int steps;

  @Test
  void noStepBeginsOnceTheClientHasLeft() {
    var parser =
        new SearchParser(
            "jobs", Schema.parse(Schema.define("{}".getBytes(UTF_8))), new NoStatistics(), 0);
    MemoryBudget.Claim claim = new MemoryBudget(1 << 20).new Claim();
    Steps.Runner leaving =
        (parse, _, _) -> {
          steps++;
          claim.abandon();
          return completedFuture(
              new SearchResult(
                  parse.apply(parser).nextToRun(),
                  Partial.EMPTY,
                  List.of(),
                  Float.NaN,
                  1,
                  List.of(),
                  false,
                  0,
                  SearchResult.Inner.NONE));
        };

    var result = new Steps(leaving, each -> each.search(RESCORED, Map.of()), claim).run();

    assertThatThrownBy(result::join).hasMessageContaining("the client has left");
    assertThat(steps).isOne();
  }
}
