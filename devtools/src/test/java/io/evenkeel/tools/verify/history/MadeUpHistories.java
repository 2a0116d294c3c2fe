package io.evenkeel.tools.verify.history;

import static io.evenkeel.tools.verify.history.WriteIntent.Condition.NONE;

import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Coverage;
import io.evenkeel.tools.verify.history.Event.Receipt;
import io.evenkeel.tools.verify.history.Event.Search;
import io.evenkeel.tools.verify.history.Event.Shown;
import io.evenkeel.tools.verify.history.Event.Write;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Made-up histories of one listing. Times are in milliseconds, and each request takes ten. */
abstract class MadeUpHistories {
  static final String ID = "b-0";
  static final Write FIRST = put(100, 1, 201);
  static final Write DELETED = write(200, WriteIntent.delete(ID, 2, NONE), 200, 2);

  static Search search(long millis, String block, long counted, long... revisions) {
    String id = WriteIntent.id(block, 0);
    return search(
        millis,
        id,
        counted,
        LongStream.of(revisions).mapToObj(each -> new Shown(id, each, 1)).toList());
  }

  static List<Promise> broken(Event... history) {
    var findings = new Findings();
    Checker.check(List.of(history), findings);
    return findings.violations().stream().map(Findings.Violation::promise).distinct().toList();
  }

  static Call call(long millis, int status) {
    return new Call(0, millis * 1000, (millis + 10) * 1000, status);
  }

  static Write write(long millis, WriteIntent change, int status, long version) {
    return new Write(call(millis, status), change, new Receipt(version, 0, 0, 3, false));
  }

  static Write put(long millis, long revision, int status) {
    return write(millis, WriteIntent.put(ID, revision, NONE), status, status < 300 ? revision : 0);
  }

  static List<Shown> shown(long... revisions) {
    return LongStream.of(revisions).mapToObj(each -> new Shown(ID, each, each)).toList();
  }

  static Search search(long millis, long counted, long... hits) {
    return search(millis, ID, counted, shown(hits));
  }

  static Search search(long millis, String id, long counted, List<Shown> hits) {
    Map<String, Long> facet = counted == 0 ? Map.of() : Map.of(id, counted);
    var coverage = new Coverage(counted, true, List.of());
    return new Search(
        call(millis, 200), WriteIntent.blockOf(id), WriteIntent.ANY_SHADE, coverage, hits, facet);
  }
}
