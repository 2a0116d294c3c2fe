package io.evenkeel.query.parse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.query.plan.TermStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/** A field's published terms, sorted once for each version of the statistics. */
final class Dictionary {
  private static final Cache<TermStatistics, Map<String, Dictionary>> CACHE =
      Caffeine.newBuilder().weakKeys().maximumSize(4).executor(Runnable::run).build();

  private final BytesRef[] terms;

  private Dictionary(Collection<String> published) {
    terms = published.stream().map(BytesRef::new).sorted().toArray(BytesRef[]::new);
  }

  static Dictionary of(TermStatistics statistics, String field) {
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

  /** As testing every term, but it skips all that share a prefix which the automaton rejects. */
  List<String> acceptedBy(ByteRunAutomaton automaton) {
    List<String> accepted = new ArrayList<>();
    int index = 0;
    while (index < terms.length) {
      BytesRef term = terms[index];
      int state = 0;
      int read = 0;
      while (state >= 0 && read < term.length) {
        state = automaton.step(state, term.bytes[read++] & 0xff);
      }
      if (state < 0) {
        byte[] next = Arrays.copyOf(term.bytes, read);
        next[read - 1]++; // UTF-8 has no byte 0xff, so this cannot wrap to zero.
        index = ceiling(new BytesRef(next));
      } else {
        if (automaton.isAccept(state)) {
          accepted.add(term.utf8ToString());
        }
        index++;
      }
    }
    return accepted;
  }

  private int ceiling(BytesRef term) {
    int index = Arrays.binarySearch(terms, term);
    return index < 0 ? -index - 1 : index;
  }
}
