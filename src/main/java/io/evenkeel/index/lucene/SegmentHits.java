package io.evenkeel.index.lucene;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.Hit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.jspecify.annotations.Nullable;

/** Finds the first hits of one segment, in a plan's order. */
final class SegmentHits {
  private static final List<SortKey> BY_SCORE = List.of(new SortKey.Score(true));

  private final Plan plan;
  private final LeafReader segment;
  private final Ranker[] rankers;
  private final NumericDocValues hashes;
  private final long[] cursor;
  private final long[] ranks;
  private final TopRows top;

  /** Skips most hits that come after {@code last}, the end of a full page from other segments. */
  SegmentHits(Plan plan, LeafReader segment, @Nullable Hit last) throws IOException {
    this.plan = plan;
    this.segment = segment;
    List<SortKey> keys = plan.sort().isEmpty() ? BY_SCORE : plan.sort();
    rankers = new Ranker[keys.size()];
    for (int i = 0; i < rankers.length; i++) {
      rankers[i] = Ranker.of(keys.get(i), segment);
    }
    cursor = new long[plan.after().size()];
    for (int i = 0; i < cursor.length; i++) {
      cursor[i] = rankers[i].rank(plan.after().get(i));
    }
    hashes = DocValues.getNumeric(segment, ListingFields.HASH);
    ranks = new long[rankers.length + 1];
    top = new TopRows(plan.topN());
    if (last != null) {
      top.lowerLimit(
          rankers[0].rank(
              plan.sort().isEmpty() ? SortValue.ofDouble(last.score()) : last.sort().getFirst()));
    }
  }

  /** Considers a match. Documents must come in ascending order. */
  void offer(int doc, float score) throws IOException {
    ranks[0] = rankers[0].rank(doc, score);
    if (ranks[0] > top.limit()) {
      return;
    }
    for (int i = 1; i < rankers.length; i++) {
      ranks[i] = rankers[i].rank(doc, score);
    }
    int keys = cursor.length;
    if (keys == 0 || Arrays.compare(ranks, 0, keys, cursor, 0, keys) > 0) {
      ListingFields.require(hashes.advanceExact(doc));
      ranks[rankers.length] = hashes.longValue();
      top.offer(ranks, doc, score);
    }
  }

  List<Hit> hits(SegmentRoles roles, Selection selection) throws IOException {
    List<TopRows.Row> rows = top.rows();
    if (rows.isEmpty()) {
      return List.of();
    }
    rows.sort(Comparator.comparingInt(TopRows.Row::doc));
    SortedDocValues ids = DocValues.getSorted(segment, ListingFields.ID);
    SegmentRoles.Ordinals roleOrdinals = roles.ordinals(segment);
    NumericDocValues seqNos = DocValues.getNumeric(segment, ListingFields.SEQ_NO);
    List<Hit> hits = new ArrayList<>(rows.size());
    for (TopRows.Row row : rows) {
      int doc = row.doc();
      ListingFields.require(ids.advanceExact(doc) && seqNos.advanceExact(doc));
      hits.add(
          new Hit(
              ids.lookupOrd(ids.ordValue()).utf8ToString(),
              row.ranks()[rankers.length],
              seqNos.longValue(),
              selection.ownerOf(roles.roles().get(roleOrdinals.of(doc))),
              plan.scored() ? row.score() : Float.NaN,
              sortValues(row)));
    }
    hits.sort(Hit.order(plan));
    return hits;
  }

  private List<SortValue> sortValues(TopRows.Row row) throws IOException {
    var values = new SortValue[plan.sort().size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = rankers[i].value(row.ranks()[i]);
    }
    return List.of(values);
  }
}
