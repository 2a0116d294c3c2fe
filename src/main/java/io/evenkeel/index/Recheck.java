package io.evenkeel.index;

import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.index.lucene.LuceneSearch;
import io.evenkeel.index.lucene.SegmentRoles;
import io.evenkeel.index.lucene.Selection;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.memory.MemoryIndex;
import org.jspecify.annotations.Nullable;

/** Searches a single listing, for a hit that was edited after it was indexed. */
public final class Recheck {
  private Recheck() {}

  /** The hit that an index of just this listing would give, or null if it would give none. */
  public static @Nullable Hit hit(Schema schema, Plan plan, Listing listing) {
    if (listing.deleted()) {
      return null;
    }
    IndexReader reader =
        MemoryIndex.fromDocument(fields(schema, listing), LuceneLayout.ANALYZER)
            .createSearcher()
            .getIndexReader();
    var owner = new Selection.Owners(Long.MAX_VALUE, Set.of(listing.owner().server()));
    var hitOnly =
        new Plan(
            plan.query(),
            plan.postFilter(),
            plan.sort(),
            plan.after(),
            1,
            plan.scored(),
            List.of());
    try {
      var roles = new SegmentRoles(reader.leaves().getFirst().reader());
      var search = new LuceneSearch(reader, List.of(roles), new Selection(Map.of(0, owner)));
      List<Hit> hits = search.search(hitOnly).hits();
      return hits.isEmpty() ? null : hits.getFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A memory index would count a repeated keyword twice, where an index on disk counts it once. */
  private static List<IndexableField> fields(Schema schema, Listing listing) {
    Set<Term> seen = new HashSet<>();
    return ListingFields.of(schema, 0, listing).stream()
        .filter(f -> !(f instanceof KeywordField) || seen.add(new Term(f.name(), f.binaryValue())))
        .toList();
  }
}
