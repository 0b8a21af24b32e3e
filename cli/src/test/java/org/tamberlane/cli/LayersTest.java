package org.tamberlane.cli;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaCall;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Timer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tamberlane.node.job.Job;

/** The layers that docs/architecture.md describes. */
class LayersTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.tamberlane");

    private static final String[] PURE = modules("campaign", "escrow", "books", "auction");

    /** One times the vector code on its own thread, and one seeds a hash. Neither changes a result. */
    private static final String IMPURE = ".*\\.(SweepsTrial|KeySet)";

    private static final String[] LAB = modules("cluster", "exchange", "audit", "bench", "simulator", "delivery");

    private static final String CLOCKS_AND_CHANCE = "java\\.(lang\\.System\\.(nanoTime|currentTimeMillis)"
            + "|lang\\.Math\\.random|time\\.\\w+\\.now|time\\.Clock\\.system\\w*|util\\.UUID\\.randomUUID"
            + "|util\\.concurrent\\.ThreadLocalRandom\\.current)\\(.*";

    @Test
    void noPackagesFormACycle() {
        // A stored record's reader hands old bytes to the package that knows them.
        slices().matching("org.tamberlane.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(alwaysTrue(), resideInAPackage("org.tamberlane.books.released"))
                .check(CLASSES);
    }

    @Test
    void thePureModulesOwnNoThreadSocketOrFile() {
        noClasses()
                .that()
                .resideInAnyPackage(PURE)
                .and()
                .haveNameNotMatching(IMPURE)
                .should()
                .dependOnClassesThat()
                .haveNameMatching("java\\.(lang\\.Thread|util\\.Timer|util\\.concurrent\\.(Executors|\\w*PoolExecutor)"
                        + "|net\\.\\w*Socket|nio\\.channels\\..*|nio\\.file\\.Files|io\\.File\\w*)")
                .check(CLASSES);
    }

    @Test
    void thePureModulesAreHandedTimeAndChance() {
        noClasses()
                .that()
                .resideInAnyPackage(PURE)
                .and()
                .haveNameNotMatching(IMPURE)
                .should()
                .callMethodWhere(DescribedPredicate.<JavaCall<?>>describe(
                        "a clock or a shared source of chance is read",
                        call -> call.getTarget().getFullName().matches(CLOCKS_AND_CHANCE)))
                .check(CLASSES);
    }

    @Test
    void theProductRepeatsWorkOnlyAsAJob() {
        noClasses()
                .that()
                .resideOutsideOfPackages(LAB)
                .and()
                .doNotBelongToAnyOf(Job.class)
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "a task is scheduled that its first exception would end",
                        access -> access.getName().matches("schedule(WithFixedDelay|AtFixedRate)")
                                || access.getTargetOwner().isEquivalentTo(Timer.class)))
                .check(CLASSES);
    }

    @Test
    void theProductNeedsNothingOfTheLab() {
        noClasses()
                .that()
                .resideOutsideOfPackages(LAB)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(LAB)
                .check(CLASSES);
    }

    @Test
    void theExchangeAndTheAuditShareNoRulesWithTheProduct() {
        noClasses()
                .that()
                .resideInAnyPackage(modules("exchange", "audit"))
                .and()
                .haveNameNotMatching(".*\\.(Pace|Terms)") // the central counter follows the product's plan and days
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(PURE)
                .check(CLASSES);
    }

    private static String[] modules(String... names) {
        return Stream.of(names).map(name -> "org.tamberlane." + name + "..").toArray(String[]::new);
    }
}
