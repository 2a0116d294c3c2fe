package io.evenkeel.index.kernel;

import io.evenkeel.wire.Hashes;
import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Finds terms in one field of one segment, for one thread at a time. Making Lucene's enums costs
 * more than using them. A small segment lacks most terms, which a filter of their hashes can tell.
 */
final class TermFinder {
  private static final int MOST_FILTERED = 40_000;
  private static final int BITS_PER_TERM = 8;

  /** A search of the segment takes as long as adding this many terms to the filter. */
  private static final int TERMS_PER_SEARCH = 24;

  private final Terms terms;
  private final TermsEnum each;
  private @Nullable PostingsEnum postings;
  private long[] filter = {};
  private long missesBeforeFilter;

  TermFinder(LeafReader segment, String field) throws IOException {
    terms = Terms.getTerms(segment, field);
    each = terms.iterator();
    boolean small = terms.size() >= 0 && terms.size() <= MOST_FILTERED;
    missesBeforeFilter = small ? 1 + terms.size() / TERMS_PER_SEARCH : Long.MAX_VALUE;
  }

  static long hash(BytesRef term) {
    return Hashes.of(term.bytes, term.offset, term.length);
  }

  /** The documents and frequencies of a term with that {@link #hash}, until the next call. */
  @Nullable PostingsEnum find(BytesRef term, long hash) throws IOException {
    if (filter.length > 0 && (~filter[word(hash, filter)] & bits(hash)) != 0) {
      return null;
    } else if (each.seekExact(term)) {
      postings = each.postings(postings, PostingsEnum.FREQS);
      return postings;
    } else if (--missesBeforeFilter == 0) {
      filter = newFilter();
    }
    return null;
  }

  private long[] newFilter() throws IOException {
    long[] made = new long[Words.toHold(1 + BITS_PER_TERM * (int) terms.size())];
    TermsEnum all = terms.iterator();
    for (BytesRef term = all.next(); term != null; term = all.next()) {
      long hash = hash(term);
      made[word(hash, made)] |= bits(hash);
    }
    return made;
  }

  private static int word(long hash, long[] filter) {
    return (int) Math.unsignedMultiplyHigh(hash, filter.length);
  }

  private static long bits(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
  }
}
