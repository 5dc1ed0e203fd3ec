package io.hotshard.cli;

import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.deploy.Deployer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "deploy", description = "Replaces the application while the cluster serves. Requires the admin token.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class DeployCommand extends ClusterCommand {
    @Parameters(paramLabel = "JAR", arity = "0..1", description = "The new version, or an earlier one to return to.")
    private @Nullable Path jarFile;

    @Option(names = "--rollback", description = "Undoes the last deploy, with the jar that the nodes have kept.")
    private boolean rollback;

    @Option(
            names = "--dry-run",
            description = "Runs all checks and prints the changes of the schema, without deploying.")
    private boolean dryRun;

    @Option(names = "--allow-removals", description = "Accepts a jar that lacks functions, tables or last fields.")
    private boolean allowRemovals;

    @Option(names = "--allow-missing-classes", description = "Accepts a jar that lacks optional dependencies.")
    private boolean allowMissingClasses;

    @Override
    public Integer call() throws IOException {
        if (rollback == (jarFile != null)) {
            throw createUsageError("Give either JAR or --rollback");
        }
        Deployer deployer = new Deployer(readClusterFile(), getErrorOutput()::println);
        Deployer.Plan plan = jarFile == null
                ? deployer.planRollback()
                : deployer.planDeploy(LoadedApplication.readJar(jarFile), allowRemovals, allowMissingClasses);
        String subject = jarFile == null
                ? "the application of version "
                        + Objects.requireNonNull(plan.checked().rollbackTarget())
                                .version()
                : jarFile.toString();
        if (dryRun) {
            getOutput().println("Would deploy " + subject + " as version " + plan.version() + ". Nothing has changed.");
            plan.describeChanges().forEach(change -> getOutput().println("  " + change));
        } else {
            getOutput().println("Deployed " + subject + " as version " + deployer.runPlan(plan) + ".");
        }
        return SUCCESS;
    }
}
