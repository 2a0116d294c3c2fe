package io.evenkeel.index.kernel;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Copies one field's postings from Lucene to a lexicon, on a fraction of a core. */
final class LexiconWriter {
  private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** A slice runs over with a common term, and on a machine that has no core to spare. */
  private static final long LONGEST_SLICE_NANOS = Duration.ofMillis(3).toNanos();

  /** How soon the lexicon is wanted. */
  enum Pace {
    NEEDED(3),
    AHEAD(10);

    /** The writer rests this many times as long as it has worked. */
    private final int rest;

    Pace(int rest) {
      this.rest = rest;
    }
  }

  private final Lexicon lexicon;
  private final Edition edition;
  private final String field;
  private final Lengths lengths;
  private final int[] slots;
  private @Nullable PostingsEnum docs;

  LexiconWriter(Lexicon lexicon, Edition edition, String field) throws IOException, Declined {
    this.lexicon = lexicon;
    this.edition = edition;
    this.field = field;
    this.lengths = edition.deriveForOther(new Lengths.Of(field));
    this.slots = edition.slotsByDocument();
  }

  /** Returns whether it has finished the lexicon. It gives up once that is no longer wanted. */
  boolean fill(Pace pace, BooleanSupplier wanted) throws IOException {
    Terms terms = MultiTerms.getTerms(edition.reader(), field);
    TermsEnum each = terms == null ? TermsEnum.EMPTY : terms.iterator();
    for (long started = System.nanoTime(); copySlice(each, started); started = System.nanoTime()) {
      if (!wanted.getAsBoolean()) {
        return false;
      }
      LockSupport.parkNanos(pace.rest * Math.min(System.nanoTime() - started, LONGEST_SLICE_NANOS));
    }
    lexicon.finish();
    return true;
  }

  /** Returns whether there may be more terms. */
  private boolean copySlice(TermsEnum each, long started) throws IOException {
    while (System.nanoTime() - started < SLICE_NANOS) {
      BytesRef term = each.next();
      if (term == null) {
        return false;
      }
      lexicon.add(term, read(each));
    }
    return true;
  }

  private SparsePostings read(TermsEnum term) throws IOException {
    PostingsEnum reused = term.postings(docs, PostingsEnum.FREQS);
    docs = reused;
    var builder = new PostingsBuilder(0, edition.extent().size(), lengths);
    reused.nextDoc();
    builder.add(reused, slots);
    return builder.sparse(edition.table().words());
  }
}
