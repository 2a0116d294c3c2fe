package io.evenkeel.index.lucene;

import com.carrotsearch.hppc.IntObjectHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The role of each document in one segment: the one that it was written with, unless it has been
 * <em>reassigned</em> since. That is known only here, in memory. Immutable, and depends on no
 * deletes.
 */
public final class SegmentRoles {
  private static final int MASKS_KEPT = 8;

  /** Gives the place in {@link #roles} of each document's role. Ask in rising order. */
  @FunctionalInterface
  public interface Ordinals {
    int of(int doc) throws IOException;
  }

  private final List<Role> roles;
  private final int @Nullable [] ordinalByDoc;
  private final BitSet reassigned;
  private final LinkedHashMap<BitSet, FixedBitSet> masks = new LinkedHashMap<>(16, 0.75f, true);

  /** The roles as they were written. */
  public SegmentRoles(LeafReader segment) throws IOException {
    this(new ArrayList<>(), null, new BitSet());
    TermsEnum values = DocValues.getSorted(segment, ListingFields.ROLE).termsEnum();
    for (BytesRef value = values.next(); value != null; value = values.next()) {
      roles.add(Role.of(value));
    }
  }

  private SegmentRoles(List<Role> roles, int @Nullable [] ordinalByDoc, BitSet reassigned) {
    this.roles = roles;
    this.ordinalByDoc = ordinalByDoc;
    this.reassigned = reassigned;
  }

  /** The same with other roles for some documents. */
  public SegmentRoles with(LeafReader segment, IntObjectHashMap<Role> byDoc) throws IOException {
    if (byDoc.isEmpty()) {
      return this;
    }
    int[] ordinals = new int[segment.maxDoc()];
    Ordinals before = ordinals(segment);
    for (int doc = 0; doc < ordinals.length; doc++) {
      ordinals[doc] = before.of(doc);
    }
    var all = new ArrayList<>(roles);
    var docs = (BitSet) reassigned.clone();
    Map<Role, Integer> added = new HashMap<>();
    for (var change : byDoc) {
      if (added.putIfAbsent(change.value, all.size()) == null) {
        all.add(change.value);
      }
      ordinals[change.key] = added.getOrDefault(change.value, -1);
      docs.set(change.key);
    }
    return new SegmentRoles(keepUsed(all, ordinals), ordinals, docs);
  }

  /** Numbers the ordinals afresh, and returns the roles that they then stand for. */
  private static List<Role> keepUsed(List<Role> all, int[] ordinals) {
    List<Role> used = new ArrayList<>();
    int[] newOrdinals = new int[all.size()];
    Arrays.fill(newOrdinals, -1);
    for (int doc = 0; doc < ordinals.length; doc++) {
      if (newOrdinals[ordinals[doc]] < 0) {
        newOrdinals[ordinals[doc]] = used.size();
        used.add(all.get(ordinals[doc]));
      }
      ordinals[doc] = newOrdinals[ordinals[doc]];
    }
    return used;
  }

  /** Every role that a document has. One may be listed twice. */
  public List<Role> roles() {
    return roles;
  }

  public Ordinals ordinals(LeafReader segment) throws IOException {
    int[] known = ordinalByDoc;
    if (known != null) {
      return doc -> known[doc];
    }
    SortedDocValues written = DocValues.getSorted(segment, ListingFields.ROLE);
    // Only a document that Lucene gave up on has no role, and it is deleted.
    return doc -> written.advanceExact(doc) ? written.ordValue() : 0;
  }

  public boolean isReassigned(int doc) {
    return reassigned.get(doc);
  }

  /** The first reassigned document from that one on, or -1. */
  public int nextReassigned(int fromDoc) {
    return reassigned.nextSetBit(fromDoc);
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
      Ordinals ordinals = ordinals(segment);
      for (int doc = 0; doc < mask.length(); doc++) {
        if (seen.get(ordinals.of(doc))) {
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
