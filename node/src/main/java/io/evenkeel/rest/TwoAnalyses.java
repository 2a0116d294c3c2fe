package io.evenkeel.rest;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.analysis.AnalysisVersion;
import io.evenkeel.tree.RollCall;
import io.evenkeel.vitals.OtherJava;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Where searches can miss words until an operator acts. Health names these and stays green, since
 * an upgrade that waits for green is how both arise.
 */
final class TwoAnalyses {
  private TwoAnalyses() {}

  /** {@code ownJava} is this router's release. */
  static List<String> notices(ClusterMap map, RollCall roll, int ownJava) {
    var notices = new ArrayList<String>();
    List<String> old =
        map.indexes().stream().filter(TwoAnalyses::missesPlurals).map(IndexInfo::name).toList();
    if (!old.isEmpty() && AnalysisVersion.at(map.featureLevel()) != AnalysisVersion.FIRST) {
      notices.add(
          "The [jobs] analyzer of an earlier release misses some plurals in %s. Mend each with POST /INDEX/_redefine {}."
              .formatted(Health.names(old)));
    }
    Map<Integer, Integer> releases =
        roll.troubles(OtherJava.class).stream()
            .collect(Collectors.toMap(OtherJava::server, OtherJava::release, Math::max));
    List<String> others =
        map.servers().stream()
            .filter(each -> roll.present().contains(each.id()))
            .filter(each -> releases.getOrDefault(each.id(), OtherJava.USUAL) != ownJava)
            .map(ServerInfo::name)
            .toList();
    if (!others.isEmpty() && map.featureLevel() >= OtherJava.LEVEL) {
      notices.add(
          "This router runs Java %d, unlike %s, so a search can miss a word with a newly assigned character. Run all nodes on one release."
              .formatted(ownJava, Health.names(others)));
    }
    return notices;
  }

  private static boolean missesPlurals(IndexInfo index) {
    Schema schema = Schema.parse(index.definition());
    return schema.analyzers().version() == AnalysisVersion.FIRST
        && schema.leaves().stream()
            .anyMatch(
                leaf ->
                    leaf.type() instanceof FieldType.Text text
                        && text.analyzer().equals(schema.analyzers().analyzer("jobs")));
  }
}
