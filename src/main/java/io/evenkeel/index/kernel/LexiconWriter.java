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

/** Copies one field's postings from Lucene to a lexicon, on a fraction of a core. */
final class LexiconWriter {
  private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** It rests this many times as long as it has worked. */
  private static final int REST = 2;

  private LexiconWriter() {}

  /** Returns whether it has finished the lexicon. It gives up once that is no longer wanted. */
  static boolean fill(
      Lexicon lexicon, Edition edition, String field, Lengths lengths, BooleanSupplier wanted)
      throws IOException {
    Terms terms = MultiTerms.getTerms(edition.reader(), field);
    TermsEnum each = terms == null ? TermsEnum.EMPTY : terms.iterator();
    int[] slots = edition.slotsByDocument();
    int words = edition.table().words();
    PostingsEnum docs = null;
    long sliceStart = System.nanoTime();
    for (BytesRef term = each.next(); term != null; term = each.next()) {
      if (PostingsBuilder.isCommon(each.docFreq(), words)) {
        lexicon.add(term, null);
      } else {
        docs = each.postings(docs, PostingsEnum.FREQS);
        var builder = new PostingsBuilder(0, edition.extent().size(), lengths);
        for (int doc = docs.nextDoc(); doc < slots.length; doc = docs.nextDoc()) {
          builder.add(slots[doc], docs.freq());
        }
        lexicon.add(term, builder.sparse(words));
      }
      if (System.nanoTime() - sliceStart > SLICE_NANOS) {
        if (!wanted.getAsBoolean()) {
          return false;
        }
        LockSupport.parkNanos(REST * SLICE_NANOS);
        sliceStart = System.nanoTime();
      }
    }
    lexicon.finish();
    return true;
  }
}
