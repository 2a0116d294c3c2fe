package board;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.autoconfigure.data.elasticsearch.ElasticsearchDataAutoConfiguration;
import org.springframework.data.annotation.Id;
import org.springframework.data.domain.Page;
import org.springframework.data.domain.PageRequest;
import org.springframework.data.domain.Pageable;
import org.springframework.data.domain.Sort;
import org.springframework.data.elasticsearch.annotations.Document;
import org.springframework.data.elasticsearch.annotations.Field;
import org.springframework.data.elasticsearch.annotations.FieldType;
import org.springframework.data.elasticsearch.annotations.Highlight;
import org.springframework.data.elasticsearch.annotations.HighlightField;
import org.springframework.data.elasticsearch.annotations.Query;
import org.springframework.data.elasticsearch.core.ElasticsearchOperations;
import org.springframework.data.elasticsearch.core.SearchHit;
import org.springframework.data.elasticsearch.core.geo.GeoPoint;
import org.springframework.data.elasticsearch.core.query.Criteria;
import org.springframework.data.elasticsearch.core.query.CriteriaQuery;
import org.springframework.data.elasticsearch.core.query.GeoDistanceOrder;
import org.springframework.data.elasticsearch.core.query.UpdateQuery;
import org.springframework.data.elasticsearch.repository.ElasticsearchRepository;
import org.springframework.data.elasticsearch.repository.config.EnableElasticsearchRepositories;

/** A job board on Spring Data OpenSearch, with its defaults. It prints what each step gives. */
@SpringBootApplication(exclude = ElasticsearchDataAutoConfiguration.class)
@EnableElasticsearchRepositories(considerNestedRepositories = true)
public class Board {
  @Document(indexName = "jobs")
  public record Job(
      @Id String id,
      @Field(type = FieldType.Text) String title,
      @Field(type = FieldType.Keyword) String city,
      @Field(type = FieldType.Scaled_Float, scalingFactor = 100) double pay,
      @Field(type = FieldType.Date) Instant posted,
      GeoPoint place) {
    static Job of(int n) {
      return new Job(
          "j" + n,
          n % 3 == 0 ? "head chef" : "night nurse or day nurse",
          n % 2 == 0 ? "Leeds" : "York",
          10.25 + n,
          Instant.ofEpochSecond(n),
          new GeoPoint(53 + n / 100.0, -1));
    }

    @Override
    public String toString() {
      return id;
    }
  }

  public interface Jobs extends ElasticsearchRepository<Job, String> {
    Page<Job> findByTitle(String words, Pageable page);

    List<Job> findByTitleContainingOrderByPay(String letters);

    List<Job> findByTitleStartingWithOrderByPayDesc(String letters);

    List<Job> findByPayBetweenAndCityInOrderByPosted(double low, double high, List<String> cities);

    Stream<Job> streamByCity(String city);

    long countByCity(String city);

    void deleteByCity(String city);

    @Query("{\"match\": {\"title\": \"?0\"}}")
    @Highlight(fields = @HighlightField(name = "title"))
    List<SearchHit<Job>> matching(String words);
  }

  public static void main(String[] args) {
    try (var context = SpringApplication.run(Board.class, args)) {
      var jobs = context.getBean(Jobs.class);
      var operations = context.getBean(ElasticsearchOperations.class);
      System.out.println("Using " + operations.getClass().getSimpleName());
      show("save", jobs.save(Job.of(0)));
      show("saveAll", jobs.saveAll(IntStream.range(1, 12).mapToObj(Job::of).toList()));
      read(jobs);
      near(operations);
      change(jobs, operations);
    }
  }

  private static void read(Jobs jobs) {
    var page = PageRequest.of(1, 3, Sort.by("pay"));
    show("findById", jobs.findById("j1").map(Job::posted));
    show("existsById", List.of(jobs.existsById("j1"), jobs.existsById("absent")));
    show("findAllById", jobs.findAllById(List.of("absent", "j2")));
    show("count", jobs.count());
    show("findAll", jobs.findAll(page).getContent());
    show("findByTitle", jobs.findByTitle("nurse", page).getContent());
    show("containing", jobs.findByTitleContainingOrderByPay("hef"));
    show("startingWith", jobs.findByTitleStartingWithOrderByPayDesc("hea"));
    show("between", jobs.findByPayBetweenAndCityInOrderByPosted(11.25, 15, List.of("York")));
    try (Stream<Job> all = jobs.streamByCity("York")) {
      show("stream", all.map(Job::id).sorted().toList());
    }
    show("countByCity", jobs.countByCity("York"));
    show("highlight", jobs.matching("chef").getFirst().getHighlightField("title"));
    show("similar", jobs.searchSimilar(Job.of(1), new String[] {"title"}, page).getTotalElements());
  }

  private static void near(ElasticsearchOperations operations) {
    var home = new GeoPoint(53.052, -1);
    var query = new CriteriaQuery(new Criteria("place").within(home, "2km"));
    query.addSort(Sort.by(new GeoDistanceOrder("place", home)));
    query.setExplain(true);
    var hits = operations.search(query, Job.class);
    show("near", hits.map(SearchHit::getContent).toList());
    show("explain", hits.getSearchHit(0).getExplanation().getValue());
  }

  private static void change(Jobs jobs, ElasticsearchOperations operations) {
    var raise =
        org.springframework.data.elasticsearch.core.document.Document.from(Map.of("pay", 99));
    operations.update(
        UpdateQuery.builder("j2").withDocument(raise).build(),
        operations.getIndexCoordinatesFor(Job.class));
    show("update", jobs.findById("j2").map(Job::pay));
    jobs.deleteById("j2");
    show("deleteById", jobs.count());
    jobs.deleteByCity("York");
    show("deleteByCity", jobs.count());
    jobs.deleteAll();
    show("deleteAll", jobs.count());
  }

  private static void show(String step, Object result) {
    System.out.println("> " + step + ": " + result);
  }
}
