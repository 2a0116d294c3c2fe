package io.evenkeel.query.parse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.query.lucene.EditWalk;
import io.evenkeel.query.lucene.NearTerms;
import io.evenkeel.query.plan.TermStatistics;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** A field's published terms, sorted once for each version of the statistics. */
final class Dictionary {
  private static final Cache<TermStatistics, Map<String, Dictionary>> CACHE =
      Caffeine.newBuilder().weakKeys().maximumSize(4).executor(Runnable::run).build();

  private final BytesRef[] terms;

  private Dictionary(Collection<String> published) {
    terms = published.stream().map(BytesRef::new).sorted().toArray(BytesRef[]::new);
  }

  static Dictionary of(TermStatistics statistics, String field) {
    if (statistics instanceof TermStatistics.CountsOnly) { // Each would take a place in the cache.
      return new Dictionary(List.of());
    }
    return CACHE
        .get(statistics, _ -> new ConcurrentHashMap<>())
        .computeIfAbsent(field, _ -> new Dictionary(statistics.terms(field)));
  }

  List<String> startingWith(String text, int limit) {
    var prefix = new BytesRef(text);
    return Arrays.stream(terms, ceiling(prefix), terms.length)
        .takeWhile(term -> StringHelper.startsWith(term, prefix))
        .limit(limit)
        .map(BytesRef::utf8ToString)
        .toList();
  }

  /** Each near term, in order, with its edits. */
  Map<String, Integer> near(NearTerms near) {
    Map<String, Integer> found = new LinkedHashMap<>();
    EditWalk.of(near)
        .find(
            terms.length,
            rank -> terms[rank],
            (rank, _, edits) -> found.put(terms[rank].utf8ToString(), edits));
    return found;
  }

  private int ceiling(BytesRef term) {
    int index = Arrays.binarySearch(terms, term);
    return index < 0 ? -index - 1 : index;
  }
}
