package io.evenkeel.query.result;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortValue;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * One matching listing.
 *
 * @param hash the id's {@code Hashes.tieBreak}
 * @param seqNo that of the version that was searched
 * @param term that version's. A group can use a sequence number again, but not in the same term
 * @param server the owner of the listing's share
 * @param score NaN unless the plan is scored
 * @param sort one value per sort key of the plan
 */
public record Hit(
    String id, long hash, long seqNo, long term, int server, float score, List<SortValue> sort) {
  private static final long NO_VERSION = Long.MAX_VALUE;

  /**
   * The same without a version: a <em>vacancy</em>, which only holds its listing's position in a
   * pinned view.
   */
  public Hit vacated(int owner) {
    return new Hit(id, hash, NO_VERSION, 0, owner, score, sort);
  }

  public boolean isVacancy() {
    return seqNo == NO_VERSION;
  }

  /** The hits in the same order, with each vacancy filled by its listing's hit if there is one. */
  public static List<Hit> onePerListing(List<Hit> hits) {
    var byId = new LinkedHashMap<String, Hit>();
    hits.forEach(hit -> byId.merge(hit.id, hit, (first, next) -> first.isVacancy() ? next : first));
    return List.copyOf(byId.values());
  }

  /** The higher of two scores, where NaN stands for none. */
  public static float better(float score, float other) {
    return score >= other || Float.isNaN(other) ? score : other;
  }

  /** The order in which hits are shown. Ties go by ascending signed hash, then by id. */
  public static Comparator<Hit> order(Plan plan) {
    boolean byScore = plan.sort().isEmpty();
    return (a, b) -> {
      int order = byScore ? Float.compare(b.score, a.score) : plan.compare(a.sort, b.sort);
      if (order != 0) {
        return order;
      }
      return a.hash != b.hash ? Long.compare(a.hash, b.hash) : SortValue.compareText(a.id, b.id);
    };
  }
}
