//! Ways in which honest hubs differ from one another. None of them is a fault.

/// How a hub answers where the protocol leaves it a choice. The default is the simplest answer.
#[derive(Debug, Clone, Copy, clap::Args)]
#[command(next_help_heading = "Quirks")]
pub struct Quirks {
    /// Lists no more `siblings` than this, and does not say that there are more.
    #[arg(long, value_name = "N")]
    pub most_siblings: Option<usize>,
    /// Describes a repository with only the fields that `expand` names, if it is given.
    #[arg(long)]
    pub expand: bool,
    /// Answers for a small file of a public repository with a 307 to `/api/resolve-cache/`,
    /// which does not give the file's size.
    #[arg(long)]
    pub resolve_cache: bool,
    /// Redirects a repository's name that is in the wrong case.
    #[arg(long)]
    pub redirect_wrong_case: bool,
    /// Takes a name that is both a branch and a tag for the tag, as git does.
    #[arg(long)]
    pub prefer_tags: bool,
    /// Lists an annotated tag with the id of the tag object, and not that of its commit.
    #[arg(long)]
    pub tag_object_ids: bool,
    /// The fewest digits that name a commit of a git repository.
    #[arg(long, value_name = "N", default_value_t = Self::default().shortest_id)]
    pub shortest_id: usize,
    /// Offers only the API, so that git repositories cannot be cloned or pushed to.
    #[arg(long)]
    pub no_git_transport: bool,
}

impl Default for Quirks {
    fn default() -> Self {
        Self {
            most_siblings: None,
            expand: false,
            resolve_cache: false,
            redirect_wrong_case: false,
            prefer_tags: false,
            tag_object_ids: false,
            shortest_id: 7,
            no_git_transport: false,
        }
    }
}

impl Quirks {
    /// The Hugging Face Hub, as public reports describe it. It cuts `siblings` short only in far
    /// larger repositories than a test would make. That it lists tag objects is a guess.
    pub fn real_hub() -> Self {
        Self {
            most_siblings: Some(5),
            expand: true,
            resolve_cache: true,
            redirect_wrong_case: true,
            tag_object_ids: true,
            ..Self::default()
        }
    }
}
