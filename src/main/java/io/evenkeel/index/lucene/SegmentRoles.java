package io.evenkeel.index.lucene;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The roles in one segment. It depends on no deletes, so it lasts as long as the segment. */
public final class SegmentRoles {
  private static final int MASKS_KEPT = 8;

  private final List<Role> roles = new ArrayList<>();
  private final LinkedHashMap<BitSet, FixedBitSet> masks = new LinkedHashMap<>(16, 0.75f, true);

  public SegmentRoles(LeafReader segment) throws IOException {
    TermsEnum values = DocValues.getSorted(segment, ListingFields.ROLE).termsEnum();
    for (BytesRef value = values.next(); value != null; value = values.next()) {
      roles.add(Role.of(value));
    }
  }

  /** By the ordinal of their doc value. */
  public List<Role> roles() {
    return roles;
  }

  /** The live documents that the selection sees, or null if that is every document. */
  @Nullable Bits visible(LeafReader segment, Selection selection) throws IOException {
    var seen = new BitSet(roles.size());
    for (int ordinal = 0; ordinal < roles.size(); ordinal++) {
      seen.set(ordinal, selection.sees(roles.get(ordinal)));
    }
    Bits live = segment.getLiveDocs();
    if (seen.cardinality() == roles.size()) {
      return live;
    }
    FixedBitSet mask = mask(segment, seen);
    if (live != null) {
      mask = mask.clone();
      live.applyMask(mask, 0);
    }
    return mask;
  }

  private synchronized FixedBitSet mask(LeafReader segment, BitSet seen) throws IOException {
    FixedBitSet mask = masks.get(seen);
    if (mask == null) {
      mask = new FixedBitSet(segment.maxDoc());
      SortedDocValues values = DocValues.getSorted(segment, ListingFields.ROLE);
      for (int doc = values.nextDoc(); doc != NO_MORE_DOCS; doc = values.nextDoc()) {
        if (seen.get(values.ordValue())) {
          mask.set(doc);
        }
      }
      masks.put(seen, mask);
      if (masks.size() > MASKS_KEPT) {
        masks.pollFirstEntry();
      }
    }
    return mask;
  }
}
