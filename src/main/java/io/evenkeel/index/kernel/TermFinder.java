package io.evenkeel.index.kernel;

import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Finds terms in one field of one segment. Making Lucene's enums costs more than using them. */
final class TermFinder {
  private final TermsEnum terms;
  private @Nullable PostingsEnum postings;

  TermFinder(LeafReader segment, String field) throws IOException {
    terms = Terms.getTerms(segment, field).iterator();
  }

  /** The term's documents and frequencies, which last until the next call. */
  @Nullable PostingsEnum find(BytesRef term) throws IOException {
    if (!terms.seekExact(term)) {
      return null;
    }
    postings = terms.postings(postings, PostingsEnum.FREQS);
    return postings;
  }
}
