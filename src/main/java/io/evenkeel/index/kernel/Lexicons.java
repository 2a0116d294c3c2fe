package io.evenkeel.index.kernel;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One table's lexicons. A field gets one, in the background, once reading its terms from Lucene has
 * cost a third of what writing it will. Any failure only leaves the field to Lucene. Thread-safe.
 */
final class Lexicons implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Lexicons.class);
  private static final Counter READS =
      Counter.builder()
          .name("evenkeel_index_term_reads_total")
          .help("Terms that the kernel's cache lacked, by where they were read.")
          .labelNames("from")
          .withoutExemplars()
          .register();
  private static final CounterDataPoint FROM_LEXICON = READS.labelValues("lexicon");
  private static final CounterDataPoint FROM_LUCENE = READS.labelValues("lucene");

  // What a search spends, in units of writing one posting to a lexicon.
  private static final int COST_OF_SEGMENT = 100;
  private static final int COST_OF_POSTING = 4;

  /** Common terms stay in the cache, so what they cost once says little about the future. */
  private static final int MOST_POSTINGS_CHARGED = 1_500;

  /** An account lasts until the table has grown by one part in this many. */
  private static final int GROWTH_OF_ACCOUNT = 400;

  /** The cost of a field's reads since the table had that size. */
  private record Account(int sinceSize, long cost) {}

  private final Path folder;
  private final Map<String, Lexicon> finished = new ConcurrentHashMap<>();
  private final Map<String, Account> accounts = new HashMap<>();
  private final Set<String> attempted = new HashSet<>();
  private long termsLeft;
  private boolean writing;
  private volatile boolean closed;

  /** Each term takes 14 bytes of heap, so there are at most that many in all. */
  Lexicons(Path folder, long maxTerms) {
    this.folder = folder;
    this.termsLeft = maxTerms;
  }

  /** The term's postings for the edition, or null if no lexicon has them. */
  @Nullable Postings read(PostingsSource.OfTerm term, Edition edition)
      throws IOException, Declined {
    Lexicon lexicon = finished.get(term.field());
    if (lexicon == null || lexicon.extent().edition() > edition.extent().edition()) {
      return null;
    }
    Postings postings = find(lexicon, term);
    if (postings == null) {
      return null;
    }
    FROM_LEXICON.inc();
    return term.extend(postings, lexicon.extent(), edition);
  }

  private @Nullable Postings find(Lexicon lexicon, PostingsSource.OfTerm term) {
    try {
      BytesRef text = new BytesRef(term.text());
      return lexicon.find(Arrays.copyOf(text.bytes, text.length));
    } catch (IOException e) {
      if (finished.remove(term.field(), lexicon) && !closed) {
        LOG.warn("the kernel's copy of {} cannot be read: {}", term.field(), e.toString());
      }
      IOUtils.closeWhileHandlingException(lexicon);
      return null;
    }
  }

  /** Notes that a search has read that many postings of one of the field's terms from Lucene. */
  synchronized void readFromLucene(String field, int postings, Edition edition) throws IOException {
    FROM_LUCENE.inc();
    long all = edition.reader().getSumDocFreq(field);
    if (all == 0) {
      return; // Any number of such fields may be named.
    }
    long cost =
        (long) COST_OF_SEGMENT * edition.reader().leaves().size()
            + (long) COST_OF_POSTING * Math.min(postings, MOST_POSTINGS_CHARGED);
    if (3 * charge(field, cost, edition) > all) {
      startWriting(field, edition, LexiconWriter.Pace.NEEDED);
    }
  }

  /**
   * Notes that searches may soon need the field. That is acted on if writes are calm till the next.
   */
  synchronized void expect(String field, Edition edition) {
    if (charge(field, 1, edition) > 1) {
      startWriting(field, edition, LexiconWriter.Pace.AHEAD);
    }
  }

  boolean has(String field) {
    return finished.containsKey(field);
  }

  /** The fields that have a lexicon. */
  Set<String> fields() {
    return Set.copyOf(finished.keySet());
  }

  /** Adds to the field's account, which starts afresh if the table fills too fast to repay it. */
  private long charge(String field, long cost, Edition edition) {
    int size = edition.extent().size();
    Account old = accounts.get(field);
    Account account =
        old != null && size - old.sinceSize() <= size / GROWTH_OF_ACCOUNT
            ? new Account(old.sinceSize(), old.cost() + cost)
            : new Account(size, cost);
    accounts.put(field, account);
    return account.cost();
  }

  /** Does nothing if another is being written, or the field has been tried. */
  private void startWriting(String field, Edition edition, LexiconWriter.Pace pace) {
    if (!closed && !writing && !attempted.contains(field) && edition.reader().tryIncRef()) {
      attempted.add(field);
      writing = true;
      long maxTerms = termsLeft;
      Thread.ofPlatform()
          .daemon()
          .name("index-lexicon")
          .start(() -> write(field, edition, pace, maxTerms));
    }
  }

  private void write(String field, Edition edition, LexiconWriter.Pace pace, long maxTerms) {
    Lexicon lexicon = null;
    boolean whole = false;
    try {

      var open = new Lexicon(folder, edition);
      lexicon = open;
      whole =
          new LexiconWriter(open, edition, field)
              .fill(pace, () -> !closed && open.terms() <= maxTerms);
    } catch (Declined _) {
      // The table has just been replaced.
    } catch (IOException | RuntimeException e) {
      if (!closed) {
        LOG.warn("the kernel's copy of {} cannot be written: {}", field, e.toString());
      }
    } finally {
      IOUtils.closeWhileHandlingException(edition.reader()::decRef);
      written(field, lexicon, whole);
    }
  }

  private synchronized void written(String field, @Nullable Lexicon lexicon, boolean whole) {
    writing = false;
    if (lexicon != null && whole && !closed) {
      termsLeft -= lexicon.terms();
      finished.put(field, lexicon);
    } else {
      IOUtils.closeWhileHandlingException(lexicon);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    IOUtils.closeWhileHandlingException(finished.values());
    finished.clear();
  }
}
