package io.evenkeel.tools.bench.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Keyword;
import io.evenkeel.tools.corpus.Search.Facet;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The fewest and the most listings that each bucket of a facet can hold. Not thread-safe. */
final class FacetBounds {
  private static final int NO_BUCKET = -1;
  private static final List<Integer> FLOORS = Facet.SalaryBands.FLOORS;

  private final Facet facet;
  private final List<String> keys;
  private final int[] sure;
  private final int[] possible;

  FacetBounds(Facet facet) {
    this.facet = facet;
    keys = keysOf(facet);
    sure = new int[keys.size()];
    possible = new int[keys.size()];
  }

  void add(List<Candidate> matching, boolean isSure) {
    int[] buckets =
        matching.size() == 1
            ? new int[] {bucketOf(facet, matching.getFirst().job())}
            : matching.stream().mapToInt(each -> bucketOf(facet, each.job())).distinct().toArray();
    for (int bucket : buckets) {
      if (bucket != NO_BUCKET) {
        possible[bucket]++;
        sure[bucket] += isSure && buckets.length == 1 ? 1 : 0;
      }
    }
  }

  void addAll(FacetBounds other) {
    Arrays.setAll(sure, bucket -> sure[bucket] + other.sure[bucket]);
    Arrays.setAll(possible, bucket -> possible[bucket] + other.possible[bucket]);
  }

  /** A count may fall short by the error bound that the answer itself states. */
  Optional<String> fault(JsonNode aggregations) {
    JsonNode shown = aggregations.path(facet.name());
    long error = shown.path("doc_count_error_upper_bound").asLong();
    long[] counts = new long[keys.size()];
    long smallest = Long.MAX_VALUE;
    for (JsonNode each : shown.path("buckets")) {
      int bucket = keys.indexOf(each.path("key").asText());
      if (bucket < 0 || counts[bucket] != 0) {
        return Optional.of(facet.name() + " has an unknown or repeated bucket " + each);
      }
      counts[bucket] = each.path("doc_count").asLong();
      smallest = Math.min(smallest, counts[bucket]);
    }
    boolean cutOff = facet instanceof Facet.Top top && shown.path("buckets").size() >= top.size();
    for (int bucket = 0; bucket < counts.length; bucket++) {
      long atMost = (counts[bucket] == 0 && cutOff ? smallest : counts[bucket]) + error;
      if (atMost < sure[bucket] || counts[bucket] > possible[bucket]) {
        return Optional.of(
            "%s counts %d for %s, not %d to %d"
                .formatted(
                    facet.name(),
                    counts[bucket],
                    keys.get(bucket),
                    sure[bucket],
                    possible[bucket]));
      }
    }
    return Optional.empty();
  }

  static List<String> keysOf(Facet facet) {
    return switch (facet) {
      case Facet.Top top -> top.keyword().names();
      case Facet.SalaryBands _ ->
          IntStream.range(0, FLOORS.size()).mapToObj(Integer::toString).toList();
    };
  }

  /** The position of a listing's key, or a negative number if it has none. */
  static int bucketOf(Facet facet, Advert job) {
    return switch (facet) {
      case Facet.Top(Keyword keyword, int _) -> keyword.of(job);
      case Facet.SalaryBands _ -> {
        int band = FLOORS.size() - 1;
        while (band > NO_BUCKET && job.salary() < FLOORS.get(band)) {
          band--;
        }
        yield band;
      }
    };
  }
}
